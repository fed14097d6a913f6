# The audit trail

## Problem

A user (a model) rolled back, looked up a meter and exported an installation with a named token. That name appeared in no ledger file, log or export.

## Options

| Question | Choice | Rejected |
|---|---|---|
| Where the actor is | A field of the record that makes the change. The history keeps only valid records, so an entry exists exactly if the change took effect | A record of its own before the change lists failed attempts and retries. One after it is lost in a crash. A log file is lost with its node |
| Who describes it | The node, when it commits. The control epoch guarantees that the state that it compared is the one that the record changes | Describing at the listing needs the state before each record, which pruning deletes |
| How to list | Read the seals that have `has_attributions`, newest first, and decode only that field | A list in the state either grows without bound or lets lookups displace changes |
| A read that cannot be logged | It is refused. `export --offline` still rescues data | Answering would leave no trace of reads during an outage |

## Wrong guess

That every read of stored data passes the ledger process's endpoint. A worker answers from its own disk, and only asks whether the token is valid. The first test found an unlogged read there, so that question now logs the read.
