# Which tokens are a conversation's answers

## The problem

`--completions-only` found an answer by rendering the conversation up to it and through it, and comparing each text with the whole from
the first character. That needs a template whose text only grows. Many write the last turn in a way of their own: gpt-oss and OLMo 3 end it
with another token, Phi-3 adds an end token after it, and Qwen3.5 gives it a block for reasoning. The fallback searched for the end token, and
so ran on through users' turns.

## The options

| Option | Why not |
| --- | --- |
| transformers' `return_assistant_tokens_mask` | It needs `{% generation %}` in the template, and few published ones have that. |
| One sample for each answer, with its own prompt | Always the text that the model will see, but a conversation of n turns costs n/2 times the tokens. Not built. |
| End each answer at the first of the model's stop tokens | gpt-oss ends earlier answers with a token that it does not stop at, and base models' lists often lack the template's. Not built. |
| Refuse every template whose text does not only grow | It refuses the families above. |
| **Pins** | Chosen. |

Each message gets a pin, a word of letters and digits, after its last word and after each tool's name. Texts are compared only onwards from a
pin that both hold, so what a template does to earlier turns no longer matters. An answer starts where the whole parts from its prompt, and
ends where the whole parts from the conversation that ends with it. One made-up conversation shows whether the template ends earlier answers
otherwise than the last, or not at all as GLM does; then the next token is the stop.

Two checks refuse what this cannot read. Without its pins the text must be the real one, and an answer must hold its own pins and no other.

## The figures

`code/answer_masks.py` takes the 118 published templates in TRL 1.21.1, and eight conversations each: with a system message, a greeting,
reasoning and calls. The tokenizer is SmolLM2's, with each template's markers added as tokens. Wrong means that a word of a user, a tool or
the system is in the loss, or that a word of an answer is not. In 189 of the 944 cases the template rejects the conversation or drops part of it.

| | Right | Wrong | Refused |
| --- | --- | --- | --- |
| 0.4.0 | 674 | 64, in 30 templates | 17 |
| Pins | 736 | 0 | 19 |

Nine refusals are Gemma 4's message with both words and calls, whose words it writes after the tools' results. Ten are a greeting under a
template that will not render it alone. The script does not judge endings; those were read from its output for two of the conversations.

## Endings

Pins alone got some endings wrong; see `bugs/answer-endings-in-the-mask.md`.
