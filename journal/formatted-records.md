# Where a record starts and ends

Model-run trials found two faults at the edges of records. A text or prompt that had been through the chat template got its markers twice. And a base model that was trained on chats wrote its answer and ran on to the limit, since it did not stop at its template's end of turn.

## Formatted prompts

| Option | Outcome |
|---|---|
| Refuse them | Kept only for those that the template would not write. Many recipes save prompts this way. |
| Train on the prompt and the answer as plain text | Not built. `--completions-only` and `exact_match` would each need a second way to find the answer. |
| Take the template's text off both ends | Chosen. We expected to need a parser of turns. But inner turns can stay within the user's text, so two shapes suffice: with and without a system message. |

A model-run trial with the real templates that TRL ships then found three gaps. A prompt that was formatted with `enable_thinking=False` was refused under 18 of them, and got its markers twice under five.
A template that writes today's date refused the next day what it had taken. And an answer kept what the template also writes, such as its channel, `</think>` or the tokenizer's end token.
So the reader now tries each value of that switch, with the prompt's own dates, and the record is written again in the form that fitted.
Giving the template another `strftime_now` failed, since transformers passes it only plain data. The dates are put into its text afterwards.

## Stopping

| Option | Outcome |
|---|---|
| Warn in `train` | Not built. The admin who serves the export would not hear of it. |
| Add the token at export | Not built. An export needs no transformers, and a site's own `generate` would still run on. |
| Add it to `generation_config.json` when the model is created | Chosen. Pulls, Learners, simulations and exports all get that file. No training reads it. |

The token is taken from the ending of a last answer, and only if nothing there stops the model already. An earlier turn's ending would be wrong where that marker also closes the reasoning.
Models that exist already keep their files, so the changelog gives the step.
