//! The device library's benchmark, which `bench/device` builds and runs. It prints one figure a line.

mod fast;
mod hub;
mod site;
mod slow;

use anyhow::{Result, bail};

use site::Site;

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [postern, python, parts @ ..] = &arguments[..] else { bail!("usage: field POSTERN PYTHON PART...") };
    for part in parts {
        let site = Site::launch(postern)?;
        match part.as_str() {
            "collect" => fast::collect(&site, python)?,
            "send" => fast::send(&site, python)?,
            "largest" => fast::largest(&site)?,
            "hub" => hub::orders(&site)?,
            "failover" => fast::failover(&site)?,
            "slow" => together(&site, &[slow::reconnect, slow::drain, slow::overhead, slow::overtaking])?,
            "dropping" => together(&site, &[slow::dropping_upload, slow::dropping_download])?,
            _ => bail!("no such part: {part}"),
        }
    }
    Ok(())
}

/// Each has a line of its own, and spends its time waiting for it.
fn together(site: &Site, measurements: &[fn(&Site) -> Result<()>]) -> Result<()> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = measurements.iter().map(|measure| scope.spawn(|| measure(site))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a measurement panicked"))
    })
}
