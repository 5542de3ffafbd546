# phone-920: recv erases mail into a deleted file

See [what a device assumes of its folder and its output](../a-devices-folder.md).
