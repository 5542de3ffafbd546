//! For stores, whose checksums no random file would pass, the input is a list of edits to sound files.

/// Each is five bytes: the file, the offset (two), the kind of edit and its value.
pub(crate) fn edits(data: &[u8], files: usize) -> impl Iterator<Item = (usize, impl Fn(&mut Vec<u8>))> {
    data.as_chunks().0.iter().map(move |&[file, low, high, kind, value]| {
        let offset = u16::from_le_bytes([low, high]).into();
        (usize::from(file) % files, move |data: &mut Vec<u8>| edit(data, offset, kind, value))
    })
}

fn edit(data: &mut Vec<u8>, offset: usize, kind: u8, value: u8) {
    let at = offset % (data.len() + 1);
    let end = data.len().min(at + usize::from(value));
    match kind % 8 {
        0 => data.truncate(at),
        1 => data.insert(at, value),
        2 => data[at..end].fill(0),
        3 => data.copy_within(at..end, 0),
        _ => data.get_mut(at).into_iter().for_each(|byte| *byte ^= value),
    }
}
