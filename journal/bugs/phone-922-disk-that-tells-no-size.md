# phone-922: disk that tells no size

See [what a device assumes of its folder and its output](../a-devices-folder.md).
