"""The certificates by which the two members of a cold start accept only each other.

A node's own certificate does not identify its machine: one that was moved by copying its directory
shares it with the old machine. So each supervisor process creates a temporary, self-signed one.
"""

import asyncio
import datetime
import ipaddress
import ssl
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.transport.tls import TlsFiles

_HANDSHAKE_TIMEOUT_SECONDS = 10.0


class TemporaryIdentity:
    """Its certificate is valid at any date, so that a wrong clock cannot prevent a cold start."""

    def __init__(self, voter: Member) -> None:
        self._key = ec.generate_private_key(ec.SECP256R1())
        serial_number = x509.random_serial_number()
        name = x509.Name([x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, str(serial_number))])
        try:
            host: x509.GeneralName = x509.IPAddress(ipaddress.ip_address(voter.host))
        except ValueError:
            host = x509.DNSName(voter.host)
        builder = x509.CertificateBuilder(
            issuer_name=name,
            subject_name=name,
            public_key=self._key.public_key(),
            serial_number=serial_number,
            not_valid_before=datetime.datetime(1970, 1, 1),
            not_valid_after=datetime.datetime(9999, 1, 1),
        ).add_extension(x509.SubjectAlternativeName([host]), critical=False)
        certificate = builder.sign(self._key, hashes.SHA256())
        self.certificate = certificate.public_bytes(serialization.Encoding.PEM)

    def write_files(self, directory: Path, trusted_certificates: list[bytes]) -> TlsFiles:
        files = TlsFiles(directory)
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        files.authority_path.write_bytes(b"\n".join(trusted_certificates))
        files.certificate_path.write_bytes(self.certificate)
        files.key_path.touch(mode=0o600)
        files.key_path.write_bytes(
            self._key.private_bytes(
                serialization.Encoding.PEM,
                serialization.PrivateFormat.PKCS8,
                serialization.NoEncryption(),
            )
        )
        return files


async def fetch_certificate(voter: Member, tls: TlsFiles) -> bytes:
    """Return the PEM certificate that the member of `voter` presents to its peers."""
    context = tls.create_context(ssl.Purpose.SERVER_AUTH)
    try:
        async with asyncio.timeout(_HANDSHAKE_TIMEOUT_SECONDS):
            _, writer = await asyncio.open_connection(voter.host, voter.etcd_peer_port, ssl=context)
    except OSError as error:
        raise UnavailableError(
            f"cannot read the certificate of node={voter.name}: {error!r}"
        ) from error
    certificate = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
    writer.transport.abort()
    return ssl.DER_cert_to_PEM_cert(certificate).encode()
