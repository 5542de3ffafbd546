"""A file that is uploaded as a form (`curl -F`), or compressed on its way, arrives with that wrapping as its content.

Every answer is 200 and the file ends as `delivered`, but the recipient cannot open it. docs/http.md says only that
`POST /v1/uploads` "takes a file". The OpenAPI document allows just `application/octet-stream`, so a 415 would do.

Cause: crates/gateway/src/routes/uploads.rs reads neither `Content-Type` nor `Content-Encoding`.
"""

import gzip

import pytest

from harness.files import saved_files
from harness.servers import Server

PHOTO = b"\x89PNG\r\n\x1a\n" + bytes(range(256)) * 8
PART = b'--edge\r\nContent-Disposition: form-data; name="file"; filename="map.png"\r\nContent-Type: image/png\r\n\r\n'
WRAPPED = {
    "form": (PART + PHOTO + b"\r\n--edge--\r\n", {"Content-Type": "multipart/form-data; boundary=edge"}),
    "gzip": (gzip.compress(PHOTO), {"Content-Type": "application/octet-stream", "Content-Encoding": "gzip"}),
}


@pytest.mark.bug("file-10")
@pytest.mark.parametrize("wrapping", WRAPPED)
def test_a_wrapped_upload_is_unwrapped_or_refused(net, control, wrapping):
    net.pair("desk", "ana")
    gateway = Server(net, "desk")
    # The control's type is what `curl --data-binary` sends.
    body, headers = (PHOTO, {"Content-Type": "application/x-www-form-urlencoded"}) if control else WRAPPED[wrapping]
    status, answer = gateway.call("/v1/uploads?name=map.png&type=image/png", body, headers)
    if not control and 400 <= status < 500:
        return

    gateway.must("/v1/bundles", {"to": ["ana"], "message": {"text": "Go here"}, "files": [answer["upload"]]})
    assert saved_files(net, "ana") == {"map.png": PHOTO}
