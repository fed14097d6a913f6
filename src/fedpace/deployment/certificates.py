"""An installation's certificate authority, and the node certificates that it signs.

One certificate serves a node as TLS server and as TLS client: etcd's JSON gateway presents the
server certificate when it dials its own gRPC port. Both certificates carry the key identifiers and
key usage that `ssl.VERIFY_X509_STRICT`, the default from Python 3.13, requires.
"""

import contextlib
import datetime
import ipaddress
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fedpace.deployment.private_files import write_private_file
from fedpace.errors import InputError
from fedpace.transport.tls import TlsFiles

# Firmware pins the authority for a meter's service life.
AUTHORITY_LIFETIME = datetime.timedelta(days=30 * 365)
NODE_LIFETIME = datetime.timedelta(days=10 * 365)
# A device without a real-time clock starts at the Unix epoch, and must still verify its node.
_VALIDITY_START = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")
_AUTHORITY_KEY_NAME = "ca.key"


@dataclass(frozen=True)
class CertificateAuthority:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    def save_files(self, directory: Path) -> None:
        """Write `ca.pem` and `ca.key`. Nodes never get the key."""
        write_private_file(
            TlsFiles(directory).authority_path, _encode_certificate(self.certificate)
        )
        write_private_file(directory / _AUTHORITY_KEY_NAME, _encode_key(self.key))

    def issue_node_files(
        self, directory: Path, node_name: str, hosts: Iterable[str], *, keeps_key: bool = False
    ) -> TlsFiles:
        """Write a node's TLS files to `directory`, valid for `hosts` and for loopback.

        With `keeps_key` and an intact key, a running node never reads a mismatched pair of files.
        """
        files, key = TlsFiles(directory), ec.generate_private_key(ec.SECP256R1())
        if keeps_key:
            with contextlib.suppress(FileNotFoundError, InputError):
                key = _load_key(files.key_path)
        # No common name: etcd's gateway refuses client certificates that have one.
        subject = x509.Name([x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, node_name)])
        names = [_parse_host(host) for host in dict.fromkeys([*hosts, *_LOOPBACK_HOSTS])]
        purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        certificate = (
            _create_builder(subject, key, is_authority=False)
            .issuer_name(self.certificate.subject)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
            .add_extension(
                x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key()),
                critical=False,
            )
            .sign(self.key, hashes.SHA256())
        )
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_private_file(files.authority_path, _encode_certificate(self.certificate))
        write_private_file(files.certificate_path, _encode_certificate(certificate))
        write_private_file(files.key_path, _encode_key(key))
        return files


def create_authority() -> CertificateAuthority:
    return _sign_authority(ec.generate_private_key(ec.SECP256R1()))


def renew_authority(directory: Path) -> None:
    """Renew the first certificate in `ca.pem`. Its key stays, so old and new copies both work."""
    path = TlsFiles(directory).authority_path
    renewed = _sign_authority(load_authority(directory).key).certificate
    _, *others = x509.load_pem_x509_certificates(path.read_bytes())
    write_private_file(path, "".join(map(_encode_certificate, [renewed, *others])))


def _sign_authority(key: ec.EllipticCurvePrivateKey) -> CertificateAuthority:
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "fedpace authority")])
    builder = _create_builder(subject, key, is_authority=True).issuer_name(subject)
    return CertificateAuthority(builder.sign(key, hashes.SHA256()), key)


def load_authority(directory: Path) -> CertificateAuthority:
    try:
        certificate_data = TlsFiles(directory).authority_path.read_bytes()
        certificate = x509.load_pem_x509_certificate(certificate_data)
    except ValueError as error:
        raise InputError(f"the certificate authority in {directory} is invalid: {error}") from error
    return CertificateAuthority(certificate, _load_key(directory / _AUTHORITY_KEY_NAME))


def _load_key(path: Path) -> ec.EllipticCurvePrivateKey:
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (TypeError, ValueError) as error:
        raise InputError(f"the private key in {path} is invalid: {error}") from error
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise InputError(f"{path} must be an elliptic-curve key, got {type(key).__name__}")
    return key


def read_aliases(directory: Path) -> list[str]:
    """Return the names in a node's certificate other than its host, which is first, and loopback.

    A missing or damaged certificate has none, so that it can be issued again.
    """
    try:
        content = TlsFiles(directory).certificate_path.read_bytes()
        extensions = x509.load_pem_x509_certificate(content).extensions
        _, *names = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    except (FileNotFoundError, ValueError, x509.ExtensionNotFound):
        return []
    return [str(name.value) for name in names if str(name.value) not in _LOOPBACK_HOSTS]


def _create_builder(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, *, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(_VALIDITY_START)
        .not_valid_after(now + (AUTHORITY_LIFETIME if is_authority else NODE_LIFETIME))
        .add_extension(x509.BasicConstraints(is_authority, None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _encode_certificate(certificate: x509.Certificate) -> str:
    return certificate.public_bytes(serialization.Encoding.PEM).decode()


def _encode_key(key: ec.EllipticCurvePrivateKey) -> str:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    ).decode()
