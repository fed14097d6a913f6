"""Settings of an OpenSSL context for which `ssl` has no call. See journal/cycle-cpu.md.

On an unknown interpreter, each function leaves the default, which is slower.
"""

import _ssl
import ctypes
import ssl
import sys

# SSL_CTRL_MODE and SSL_CTRL_SET_TLSEXT_TICKET_KEYS.
_SET_MODE, _SET_TICKET_KEYS = 33, 59
_NO_AUTO_CHAIN_MODE = 8
# Up to this release, the SSL_CTX pointer is known to be the first field of an SSLContext.
_MAX_PYTHON_VERSION = (3, 14)


def _load_library() -> ctypes.PyDLL | None:
    """Return the OpenSSL that `ssl` uses."""
    is_supported = (
        sys.implementation.name == "cpython"
        and sys.version_info[:2] <= _MAX_PYTHON_VERSION
        # In a static build, a symbol of that name could belong to another copy of OpenSSL.
        and hasattr(_ssl, "__file__")
    )
    if not is_supported or not hasattr(library := ctypes.PyDLL(_ssl.__file__), "SSL_CTX_ctrl"):
        return None
    library.SSL_CTX_ctrl.argtypes = ctypes.c_void_p, ctypes.c_int, ctypes.c_long, ctypes.c_char_p
    library.SSL_CTX_set_ciphersuites.argtypes = ctypes.c_void_p, ctypes.c_char_p
    return library


_library = _load_library()


def _get_pointer(context: ssl.SSLContext) -> ctypes.c_void_p:
    return ctypes.c_void_p.from_address(id(context) + object.__basicsize__)


def set_ticket_key(context: ssl.SSLContext, key: bytes) -> bool:
    """Return False if `context` keeps its previous key, as it does if `key` is all zeros."""
    if _library is None or not any(key):
        return False
    return bool(_library.SSL_CTX_ctrl(_get_pointer(context), _SET_TICKET_KEYS, len(key), key))


def disable_chain_building(context: ssl.SSLContext) -> None:
    """Send the certificate file's chain, without a search for issuers in every handshake."""
    if _library is not None:
        _library.SSL_CTX_ctrl(_get_pointer(context), _SET_MODE, _NO_AUTO_CHAIN_MODE, None)


def prefer_aes_128(context: ssl.SSLContext) -> None:
    """Move AES-128-GCM with ECDHE to the front of the enabled cipher suites, and enable no other.

    It has the strength of the P-256 certificates, and CPUs have instructions for its SHA-256.
    """
    suites = sorted(
        context.get_ciphers(),
        key=lambda suite: (
            suite["symmetric"] != "aes-128-gcm" or suite["kea"] not in ("kx-any", "kx-ecdhe")
        ),
    )
    new_names = [suite["name"] for suite in suites if suite["protocol"] == "TLSv1.3"]
    if old_names := [suite["name"] for suite in suites if suite["name"] not in new_names]:
        context.set_ciphers(":".join(old_names))
    if _library is not None:
        _library.SSL_CTX_set_ciphersuites(_get_pointer(context), ":".join(new_names).encode())
