# A folder for each subject

`rounds/`, `train/` and `server/gateway/` each had about 50 files side by side, and `server/store/` hid the ledger's replica and the asyncio tools.
Many files had names that nobody would search for. One commit moved 204 modules and the C headers, and changed no behaviour. No folder of the source now has more than 25 files.

## Choices

- No module stays at its old path to forward imports. The manual shows `exactmerge`, `exactmerge.train`, `exactmerge.train.metrics`, `exactmerge.simulate` and a few more, and those did not move.
- The subfolders of one package may import each other. The order of imports is still checked between packages, and between single modules.
- Only the mirror and its commits became `server/replica/`. The witness needs the disk and the peers, and the blob store starts it, so it stayed below `server/store/`.
- Stored names stayed as they were: the ledger's key `sealing`, the suffix `.mark` in backups, and the fields of old witnesses and notes.
- *Seal* now names only the policy that hides uploads. A fact has a *checksum*, and a renewal a *signature*.
- As a name in code, *mark* is the hash of saved values in a proof. A key or file that speaks by being there is a *marker*, one that ends a token or a name is a *tombstone*, and a site has a *name hash*. Comments still use the word loosely in places.
- *Book*, *stretch*, *witness* and *seat* remain. They are in stored keys or in the manual.

## Old names

Full paths in the journal were rewritten, but bare file names and class names were not. `Door` is `LoadShedder`, `Company` is `UploadBatches`, `Clerk` is `AuditWriter`, `Lobby` is `LongPolls`,
`Deal` is `Assignment`, and `Intent` is `Fence`. These modules changed their name as well as their folder:

| Before | Now |
|---|---|
| `rounds/seals` | `rounds/state/checksums` |
| `rounds/grouping` | `rounds/state/group_commit` |
| `rounds/cutting` | `rounds/state/write_batches` |
| `rounds/roll` | `rounds/state/site_sets` |
| `rounds/still` | `rounds/state/frozen_view` |
| `rounds/intents` | `rounds/state/fencing` |
| `rounds/trail` | `rounds/state/audit_log` |
| `rounds/dealing` | `rounds/cluster/shard_assignment` |
| `rounds/room` | `rounds/cluster/disk_room` |
| `rounds/expecting` | `rounds/review/preconditions` |
| `server/gateway/withdrawing` | `server/gateway/routes/withdrawal` |
| `server/gateway/creating` | `server/gateway/routes/model_creation` |
| `server/gateway/leaving` | `server/gateway/routes/erasure` |
| `server/gateway/reading_log` | `server/gateway/routes/log_reading` |
| `server/gateway/recovering` | `server/gateway/routes/recovery` |
| `server/gateway/reviewing` | `server/gateway/routes/review` |
| `server/gateway/taking_over` | `server/gateway/routes/takeover` |
| `server/gateway/archive` | `server/gateway/routes/tar_pull` |
| `server/gateway/arriving` | `server/gateway/upload/receiving` |
| `server/gateway/inspecting` | `server/gateway/upload/validation` |
| `server/gateway/company` | `server/gateway/upload/upload_batches` |
| `server/gateway/refusing` | `server/gateway/upload/final_refusals` |
| `server/gateway/door` | `server/gateway/overload/load_shedding` |
| `server/gateway/turns` | `server/gateway/overload/request_queue` |
| `server/gateway/lobby` | `server/gateway/overload/long_polls` |
| `server/gateway/crowding` | `server/gateway/overload/fair_share` |
| `server/gateway/clerk` | `server/gateway/audit_writer` |
| `server/gateway/changing` | `server/gateway/admin_changes` |
| `server/gateway/watching` | `server/gateway/access_log` |
| `server/store/waiting` | `server/asyncio_tools` |
| `server/store/committing` | `server/replica/commits` |
| `server/store/memory` | `server/store/witness/ledger_checkpoint` |
| `server/store/hearing` | `server/store/witness/rollback_detection` |
| `server/store/binding` | `server/store/care/log_compaction` |
| `train/calls` | `train/data/tool_calls` |
| `train/troubles` | `train/command/recoverable_refusals` |
| `train/trip` | `train/background_transfer` |
| `verify/trainer/sealing` | `verify/trainer/proof_file` |
| `flow/repeating` | `flow/speculation` |
| `client/site/marks` | `client/site/privacy_markers` |
