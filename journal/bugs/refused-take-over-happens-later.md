# A refused take-over happened later

- **Found by** a model-run test of the clients' record.
- **How it showed.** A take-over was refused over a seal while its first attempt waited at a paused node. The seal was lifted, the node woke, and every site moved.
- **Cause.** `intents.step` recorded no refusal, and the route also refused before it got there.
- **Fix.** The check runs only inside the write, and `step` records refusals by the same function as `once`.
- **The same mistake elsewhere.** A creation that was refused for lack of memory left no outcome either, and now does. The test over all routes also found that the repeat of a creation without `id` was refused, though the first attempt had begun the model. The id now follows from the key and the revision, as a token does.
- **Tests.** `tests/ops/test_twins.py`.
