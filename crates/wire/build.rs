fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let files = ["signed.proto", "device.proto", "evidence.proto", "peer.proto", "authority.proto"];
    prost_build::Config::new()
        .bytes(["."])
        .boxed(".postern.Welcome.directions")
        .boxed(".postern.EdgeSummary.headers")
        .boxed(".postern.Summary.scope")
        .boxed(".postern.MergeEnd.scope")
        .compile_fds(protox::compile(files, ["proto"])?)?;
    Ok(())
}
