"""The C client's POSIX callbacks reach a node at any address of its name."""

import socket
import subprocess

import pytest

from tests.support.protocol_vectors import REPOSITORY_DIRECTORY

pytestmark = pytest.mark.external

# Its resolver gives the expected name two addresses, and only the second has a listener.
PROGRAM = """
#include <netdb.h>
#include <string.h>
#include "platform.h"

static const char *expected_name;
int __real_getaddrinfo(const char *, const char *, const struct addrinfo *, struct addrinfo **);

int __wrap_getaddrinfo(const char *name, const char *port, const struct addrinfo *hints,
                       struct addrinfo **result) {
    if (strcmp(name, expected_name) || __real_getaddrinfo("127.0.0.2", port, hints, result)) {
        return EAI_NONAME;
    }
    return __real_getaddrinfo("127.0.0.1", port, hints, &(*result)->ai_next);
}

int main(int argument_count, char **arguments) {
    const fedpace_platform platform = create_host_platform();
    expected_name = arguments[1];
    return !platform.connect(platform.context, arguments[2]);
}
"""


@pytest.mark.parametrize(("host", "name"), [("a.example", "a.example"), ("[fd00::1]", "fd00::1")])
def test_connection_tries_every_address_of_a_host(tmp_path, host, name):
    program = tmp_path / "connect"
    command = ["cc", "-Iinclude", "-Ihost", "host/platform.c", "-xc", "-", "-o", program]
    command += ["-Wl,--wrap=getaddrinfo", "-lssl", "-lcrypto"]
    directory = REPOSITORY_DIRECTORY / "clients" / "c"
    subprocess.run(command, input=PROGRAM, text=True, cwd=directory, check=True)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"{host}:{listener.getsockname()[1]}"
        assert subprocess.run([program, name, address], timeout=60, check=False).returncode == 0
