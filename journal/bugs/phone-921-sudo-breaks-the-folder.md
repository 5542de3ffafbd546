# phone-921: sudo breaks the folder

See [what a device assumes of its folder and its output](../a-devices-folder.md).
