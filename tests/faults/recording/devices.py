"""What devices do: ordinary uploads, and every misbehaviour that the guarantees must survive."""

import asyncio
import functools
import hashlib
import random
from collections import Counter

import msgspec

from tests.faults.history import (
    METERED_PREFIX,
    TEMPORARY_STATUSES,
    Identity,
    Request,
    RequestKind,
    Response,
    Update,
)
from tests.faults.recording.client import RecordingClient
from tests.faults.recording.library import LibrarySession
from tests.faults.recording.payloads import DEFAULT_MAGNITUDE, encode_payload
from tests.faults.recording.validation import get_cohort, validate_candidate

DEFECTS = (
    "wrong_length",
    "digest_mismatch",
    "non_finite",
    "norm_too_large",
    "zero_samples",
    "unknown_base",
    "unauthenticated",
    "forbidden",
)
# Valid extremes: the first underflows a float32 norm, the second is an outlier below the bound.
_EXTREME_MAGNITUDES = (2.0**-83, 2.0**9)
# A device without features is one with the firmware of release 0.1.0.
_FEATURE_SETS = ((), ("compact", "deadline"), ("compact", "deadline"), ("compact",), ("deadline",))
# A version has compact weights only if its updates are well above the rounding error.
_PLAIN_MAGNITUDE = 2.0**-6
_RETRY_SAMPLE_SIZE = 5000
_REQUIRED_SESSIONS_TIMEOUT_SECONDS = 90.0


class Workload(msgspec.Struct, frozen=True, kw_only=True):
    """The load of one recorder process."""

    sessions_per_second: float = 200.0
    device_count: int = 2000
    # Sessions of a device that has never uploaded. Its participation history is then known.
    new_device_fraction: float = 0.1
    # Stale updates are based on one of this many latest versions that the recorder has seen.
    stale_version_count: int = 30
    timeout_seconds: float = 3.0
    # Empty: the system's preference, which may cost 4 ms per handshake and so limit the load.
    tls_curve: str = "prime256v1"
    # Besides the devices, the recorder downloads old versions and tries revocable tokens.
    has_probes: bool = True
    # Before the load, the recorder waits for the versions that guarantee 9 needs as evidence.
    expects_versions: bool = True
    # Devices get tokens of each new key, and the nodes' current URLs. A probe tries old keys.
    follows_credentials: bool = False
    # Sessions that the shipped Python client runs, each for a new device.
    library_fraction: float = 0.0
    # The `src` directory of another release, from which the recorder imports that client.
    source_directory: str = ""
    # Sessions that announce the feature `validation`.
    validator_fraction: float = 0.0
    # Sessions of devices that obey `wait`. Each of them soon reaches its data cap.
    metered_fraction: float = 0.0
    # Sessions with features also announce these.
    further_features: tuple[str, ...] = ()
    reports_metrics: bool = False
    # The devices train `recording.task`, instead of sending noise without a loss.
    is_training: bool = False


async def query_outcome(client: RecordingClient, identity: Identity, kind: RequestKind) -> Response:
    """Repeat a receipt request until the update is resolved or not found."""
    while True:
        request = await client.get_receipt(*identity, kind)
        if request.http_status not in TEMPORARY_STATUSES and request.response.status != "pending":
            return request.response
        await asyncio.sleep(0.2)


class Fleet:
    def __init__(
        self, client: RecordingClient, workload: Workload, name: str, generator: random.Random
    ) -> None:
        self._client, self._workload, self._name = client, workload, name
        self._generator = generator
        # The client of release 0.1.0 has no int16.
        self._encodings = ["float32", "float16", "int8", "int16"][
            : 3 if workload.source_directory else 4
        ]
        self._versions: list[int] = []
        self._last_base_versions: dict[str, int] = {}
        self._earlier_updates: list[Update] = []
        self.identities: set[Identity] = set()
        self._downloaded_digests: set[str] = set()
        self._report_counts = Counter[str | None]()  # By `candidate_digest`.
        self._metered_count, self._idle_metered_ids = 0, list[str]()
        self._behaviours = {
            self.upload_until_final: 80,
            self._send_concurrent_duplicates: 4,
            self._send_conflicting_payloads: 2,
            self._lose_response: 2,
            self._upload_in_ranges: 2,
            self._resume_interrupted_upload: 1,
            self._abandon_upload: 1,
            self._lose_device_state: 2,
            self._send_malformed_upload: 2,
            self._poll_receipt: 4,
        }

    async def run_required_sessions(self) -> None:
        """Before the load, run each behaviour that guarantees 4, 9, 13, 20 and 30 need.

        A short run of a small fleet has too few uploads to select each of them at random.
        """
        behaviours = (
            self._send_conflicting_payloads,
            self._send_malformed_upload,
            # Each node has its own offset, so only ranges to one node are certain to complete.
            functools.partial(self._upload_in_ranges, node_index=self._client.choose_node()),
        )
        async with asyncio.timeout(_REQUIRED_SESSIONS_TIMEOUT_SECONDS):
            for index, behaviour in enumerate(behaviours):
                device_id = f"{self._name}-{index}"
                while (version := await self._check_in(device_id)) is None:
                    await asyncio.sleep(0.2)
                self._last_base_versions[device_id] = version
                await behaviour(self._create_update(device_id, version))
            if self._workload.expects_versions:
                await self._upload_comparable_updates()
                # Guarantee 30 needs these downloads: later weights may never be compact.
                await self._check_in(f"{self._name}-0", ("compact",))

    async def _upload_comparable_updates(self) -> None:
        """Have one version apply two first updates that differ only in staleness: guarantee 9."""
        known_versions: list[int] = []
        while True:
            # Any one version can lack a compact form, so guarantee 30 gets the downloads of each.
            if (version := await self._check_in(f"{self._name}-0", ("compact",))) is None:
                await asyncio.sleep(0.2)
                continue
            known_versions = sorted({*known_versions, version})[-2:]
            updates = [
                self._create_update(self._create_device_id(), base_version, is_plain=True)
                for base_version in known_versions * 2
            ]
            await self._send_concurrently(updates)
            outcomes = set()
            for update in updates:
                identity = update.device_id, update.base_version
                receipt = await query_outcome(self._client, identity, "receipt")
                if receipt.status == "applied":
                    outcomes.add((receipt.version, receipt.staleness))
            if len(outcomes) > len({version for version, _ in outcomes}):
                return

    async def run_session(self) -> None:
        """Check in as one device, and upload one update with a random behaviour."""
        generator, workload = self._generator, self._workload
        features = () if workload.source_directory else generator.choice(_FEATURE_SETS)
        if workload.library_fraction and generator.random() < workload.library_fraction:
            device_id = f"{self._name}/library é {generator.getrandbits(48):x}"
            session = LibrarySession(self._client, device_id, generator, features)
            await session.run_cycle(self._create_update)
            return
        if generator.random() < workload.metered_fraction:
            await self._run_metered_job()
            return
        if generator.random() < workload.validator_fraction:
            features = (*features, "validation")
        if features:
            features += workload.further_features
        if self._earlier_updates and generator.random() < 0.04:
            await self.upload_until_final(generator.choice(self._earlier_updates))
        if generator.random() < workload.new_device_fraction:
            device_id = self._create_device_id()
        else:
            device_id = f"{self._name}-{generator.randrange(workload.device_count)}"
        if (base_version := await self._check_in(device_id, features)) is None:
            return
        if not self._versions or base_version > self._versions[-1]:
            self._versions.append(base_version)
            await self._client.download_model(device_id, base_version)
        last_base_version = self._last_base_versions.get(device_id, -1)
        if generator.random() < 0.3:
            stale_version = generator.choice(self._versions[-workload.stale_version_count :])
            if stale_version > last_base_version or generator.random() < 0.1:
                base_version = stale_version
        if base_version == last_base_version:
            return
        self._last_base_versions[device_id] = max(base_version, last_base_version)
        update = self._create_update(device_id, base_version)
        if "deadline" in features:
            update = msgspec.structs.replace(update, work_fraction=generator.choice([0.25, 1, 1]))
        [behaviour] = generator.choices(list(self._behaviours), list(self._behaviours.values()))
        await behaviour(update)
        self._sample_update(update)

    def get_earlier_updates(self) -> list[Update]:
        return self._earlier_updates

    async def upload_until_final(self, update: Update, node_index: int | None = None) -> None:
        delay_seconds = 0.05
        while True:
            request = await self._client.upload_update(
                update,
                self._client.choose_node() if node_index is None else node_index,
                is_retried=True,
                delivery="expect_continue" if self._generator.random() < 0.03 else "normal",
            )
            if request.http_status not in TEMPORARY_STATUSES:
                return
            await asyncio.sleep(self._generator.uniform(0, delay_seconds))
            node_index, delay_seconds = None, min(2 * delay_seconds, 2.0)

    async def _check_in(self, device_id: str, features: tuple[str, ...] = ()) -> int | None:
        """Return the current version, or None if the request failed. Validate if asked to."""
        cohort = get_cohort(device_id) if features else ""
        request = await self._client.check_in(
            device_id, self._client.choose_node(), features=features, cohort=cohort
        )
        if request.http_status != 200:
            return None
        if features:
            await self._download_new_weights(request)
        if request.response.validation_trial is not None:
            digest = request.response.candidate_digest
            index = self._report_counts[digest] if self._workload.reports_metrics else None
            self._report_counts[digest] += 1
            await validate_candidate(self._client, request, self._generator, index)
        return request.response.version

    async def _download_new_weights(self, check_in: Request) -> None:
        """Download, by digest, both forms of all offered weights that no session has had yet."""
        for version, *digests in check_in.response.list_weights():
            for digest in digests:
                if digest and digest not in self._downloaded_digests:
                    self._downloaded_digests.add(digest)
                    await self._client.download_model(check_in.device_id, version, digest=digest)

    async def _run_metered_job(self) -> None:
        """No device has two jobs at once. New ones keep reaching the cap during every fault."""
        if not self._idle_metered_ids or self._generator.random() < 0.02:
            self._metered_count += 1
            self._idle_metered_ids.append(f"{METERED_PREFIX}{self._name}-{self._metered_count}")
        device_id = self._idle_metered_ids.pop(
            self._generator.randrange(len(self._idle_metered_ids))
        )
        reply = (await self._client.check_in(device_id, self._client.choose_node())).response
        if reply.action == "train" and reply.version is not None:
            await self.upload_until_final(
                self._create_update(device_id, reply.version, is_plain=True)
            )
        self._idle_metered_ids.append(device_id)

    def _create_device_id(self) -> str:
        return f"{self._name}/new é {self._generator.getrandbits(48):x}"

    def _create_update(
        self, device_id: str, base_version: int, defect: str = "", *, is_plain: bool = False
    ) -> Update:
        """All updates with `is_plain` are float32, and have the same norm and sample count."""
        generator = self._generator
        magnitude = _PLAIN_MAGNITUDE if is_plain else DEFAULT_MAGNITUDE
        [encoding] = generator.choices(self._encodings, [8, 1, 1, 2][: len(self._encodings)])
        if defect or is_plain:
            magnitude, encoding = 1e18 if defect == "norm_too_large" else magnitude, "float32"
        elif generator.random() < 0.001:
            magnitude, encoding = generator.choice(_EXTREME_MAGNITUDES), "float32"
        sample_counts = [96] if is_plain else [96, 96, 672]
        sample_count = 0 if defect == "zero_samples" else generator.choice(sample_counts)
        seed = generator.getrandbits(63)
        update = Update(
            device_id, base_version, "", sample_count, seed, magnitude, encoding, defect
        )
        payload = encode_payload(update, self._client.tensor_sizes)
        digest = hashlib.sha256(payload[1:] if defect == "digest_mismatch" else payload)
        self.identities.add((device_id, base_version))
        return msgspec.structs.replace(update, digest=digest.hexdigest())

    def _sample_update(self, update: Update) -> None:
        """Keep a uniform sample of all updates so far, so that some retries are very late."""
        if len(self._earlier_updates) < _RETRY_SAMPLE_SIZE:
            self._earlier_updates.append(update)
        elif (index := self._generator.randrange(len(self.identities))) < _RETRY_SAMPLE_SIZE:
            self._earlier_updates[index] = update

    async def _send_concurrently(self, updates: list[Update]) -> None:
        first_index = self._client.choose_node()
        await asyncio.gather(
            *(
                self.upload_until_final(update, (first_index + offset) % self._client.node_count)
                for offset, update in enumerate(updates)
            )
        )

    async def _send_concurrent_duplicates(self, update: Update) -> None:
        await self._send_concurrently([update] * 3)

    async def _send_conflicting_payloads(self, update: Update) -> None:
        other = self._create_update(update.device_id, update.base_version)
        await self._send_concurrently([update, other])

    async def _abandon_upload(self, update: Update) -> None:
        node_index = self._client.choose_node()
        await self._client.upload_update(update, node_index, delivery="lose_response")

    async def _lose_response(self, update: Update) -> None:
        await self._abandon_upload(update)
        await self.upload_until_final(update)

    async def _lose_device_state(self, update: Update) -> None:
        """Reboot during an upload, check in again, and train another payload."""
        await self._abandon_upload(update)
        if (version := await self._check_in(update.device_id)) is not None:
            await self.upload_until_final(self._create_update(update.device_id, version))

    async def _send_malformed_upload(self, update: Update) -> None:
        """A malformed upload must not consume the identity of the valid one that follows."""
        defect = self._generator.choice(DEFECTS)
        malformed = self._create_update(update.device_id, update.base_version, defect)
        await self._client.upload_update(malformed, self._client.choose_node())
        if self._generator.random() < 0.7:
            await self.upload_until_final(update)

    async def _poll_receipt(self, update: Update) -> None:
        await self.upload_until_final(update)
        for _ in range(3):
            await self._client.get_receipt(update.device_id, update.base_version, "receipt")
            await asyncio.sleep(self._generator.expovariate(3))

    async def _resume_interrupted_upload(self, update: Update) -> None:
        node_index = self._client.choose_node()
        await self._client.upload_update(update, node_index, delivery="truncate_body")
        await self._upload_in_ranges(update)

    async def _upload_in_ranges(self, update: Update, node_index: int | None = None) -> None:
        """Ask for the offset, then send each third of the payload to `node_index` or any node."""
        length = len(encode_payload(update, self._client.tensor_sizes))
        byte_range = range(0)
        for _ in range(8):
            request: Request = await self._client.upload_update(
                update,
                self._client.choose_node() if node_index is None else node_index,
                byte_range=byte_range,
                is_retried=True,
            )
            if request.http_status not in TEMPORARY_STATUSES:
                return
            if (offset := request.response.offset) is not None:
                byte_range = range(offset, min(offset + length // 3 + 1, length))
        await self.upload_until_final(update)
