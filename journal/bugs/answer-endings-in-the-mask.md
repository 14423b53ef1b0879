# The loss mask was wrong at some endings

**Found by.** A model's reading of this journal.

**How it showed.** Under GLM's templates the last answer had no stop to learn. Under one of Llama 3.1's the next turn's
opening was in the loss, and under Phi-3's a line break.

**Cause.** An answer ended where two renderings parted, character by character. A marker that the template adds after
the last turn shares its beginning with the next turn's, or is shared whole.

**Fix.** Blank tokens at an answer's end are left out. A made-up conversation shows what the template adds after any
last turn, and that is cut off. Where the next role stops an answer, the last one gets the token that would follow if
the conversation went on.

**Test.** `tests/train/test_answers.py`: three cases of the first test, and
`test_the_line_break_before_a_marker_is_no_part_of_an_answer`. With `code/answer_masks.py`, 83 of the masks changed, all
in those three families, and no verdict.

**Cost.** Two more renderings of such a conversation under GLM's templates.
