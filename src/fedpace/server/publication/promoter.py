"""The publisher's job that promotes and aborts releases on evidence."""

from fedpace.rollout.promotion import build_due_record
from fedpace.server.replica.replica import Replica


class Promoter:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica

    async def promote_if_due(self) -> None:
        """An operator's change in the meantime raises `control_epoch`, which voids the record."""
        replica = self._replica
        if record := build_due_record(
            replica.state.metadata, replica.node_name, replica.incarnation, replica.clock.get_time()
        ):
            await replica.commit_record(record)
