"""What other systems refuse, played by a preloaded library."""

import subprocess

import pytest
from postern import Device, Options

from harness.library import seconds

bug = pytest.mark.bug
NO_FLOCK = "int flock(int file, int how) { return errno = ENOSYS, -1; }"
NO_SEGMENT_SIZE = """
#include <netinet/in.h>
#include <netinet/tcp.h>
int setsockopt(int socket, int level, int name, const void *value, socklen_t size) {
    if (level == IPPROTO_TCP && name == TCP_MAXSEG) return errno = EINVAL, -1;
    return ((__typeof__(&setsockopt))dlsym(RTLD_NEXT, "setsockopt"))(socket, level, name, value, size);
}"""


@bug("platform-1")
@pytest.mark.parametrize("source", [NO_FLOCK, NO_SEGMENT_SIZE], ids=["android", "apple"])
def test_a_phone_collects(net, control, source):
    net.pair("hq", "ana")
    net.send("hq", "ana", "leave now")
    if not control:
        (net.root / "system.c").write_text("#define _GNU_SOURCE\n#include <dlfcn.h>\n#include <errno.h>\n" + source)
        subprocess.run(["cc", "-shared", "-fPIC", "system.c", "-o", "system.so", "-ldl"], cwd=net.root, check=True)
        net.nodes.environments["ana"] = {"LD_PRELOAD": str(net.root / "system.so")}
    assert net.recv("ana", "10s").texts == ["leave now"]


@bug("platform-1")
def test_an_application_can_name_the_boot(net):
    net.pair("hq", "ana")

    def start(boot):
        return Device.load(str(net.home("ana")), Options(boot_id=boot))

    first = start("boot 7")
    assert first.sync(seconds(20)).is_done()
    first.close()
    assert start("boot 7").time() is not None
    assert start("boot 8").time() is None
