"""When one sync of the gateway's disk fails, another upload whose bytes it has lost is answered with 200.

Promise (the gateway's OpenAPI document): after 200, the file is on the gateway's disk. journal/library-contracts.md
says that a success after a failed sync proves nothing.

Cause: uploads that run side by side park their pieces in one side file, through one descriptor
(crates/device-store/src/side_files.rs). Linux reports a failed write-back once to each descriptor, and marks the
pages clean. So only the upload that commits first hears of it (side_files.rs). The file stays in use, and the other
upload's `fdatasync` succeeds with nothing to write. Its bundle goes out, and its file ends as damaged.

The preloaded library fails one sync, and drops what that should have written, as the page cache does sooner or
later.
"""

import os
import threading
import time

import pytest

from harness.command import MIB, need, wait_for
from harness.machines import preload
from harness.servers import Gateway

DISK = r"""
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int fdatasync(int file) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/thread-self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".side-") && !unlink(getenv("FAIL_ONCE"))) {
        off_t length = lseek(file, 0, SEEK_END);
        if (ftruncate(file, 0) || ftruncate(file, length)) abort();
        return errno = EIO, -1;
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
"""


@pytest.mark.bug("file-15")
def test_an_upload_that_got_200_arrives(net, control):
    net.pair("hq", "ana")
    net.recv("ana")
    fault, content = net.root / "fail-once", os.urandom(3 * MIB)
    preload(net, "hq", DISK, FAIL_ONCE=str(fault))
    gateway, may_end, answers = Gateway(net, "hq"), threading.Event(), []

    def slow_body():
        yield content[:-1000]
        may_end.wait()
        yield content[-1000:]

    def upload(body):
        answers.append(gateway.call("/v1/uploads?name=map.bin", body))

    slow = threading.Thread(target=upload, args=[slow_body()], daemon=True)
    slow.start()
    time.sleep(2)
    if not control:
        fault.touch()
    upload(os.urandom(MIB))
    need(not fault.exists(), "no sync has failed")
    may_end.set()
    slow.join()
    # As the manual says.
    if answers[-1][0] >= 500:
        upload(content)
    need(answers[-1][0] == 200, answers)
    order = {"to": ["ana"], "message": {"text": "The map"}, "files": [answers[-1][1]["upload"]]}
    status, sent = gateway.call("/v1/bundles", order)
    need(status in (200, 202), sent)
    saved = net.root / "saved"

    def has_arrived():
        net.dev("ana", "recv", "--save", saved, "--timeout", "3s", must=False)
        return any(file.read_bytes() == content for file in saved.glob("*"))

    assert wait_for(has_arrived, 20), (answers, gateway.call(f"/v1/bundles/{sent['id']}")[1]["files"])
