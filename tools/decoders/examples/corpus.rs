//! Writes each decoder's samples to `FOLDER/DECODER/`, for a fuzzer to start from.

fn main() -> std::io::Result<()> {
    let root = std::path::PathBuf::from(std::env::args().nth(1).unwrap_or("corpus".into()));
    for decoder in postern_decoders::DECODERS {
        let folder = root.join(decoder.name);
        std::fs::create_dir_all(&folder)?;
        for (number, sample) in (decoder.samples)().iter().enumerate() {
            std::fs::write(folder.join(format!("sample-{number}")), sample)?;
        }
    }
    Ok(())
}
