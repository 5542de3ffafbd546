//! Where a node listens, given the address under which others dial it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// The advertised port on every interface, since the advertised host may be a NAT's. Loopback stays loopback.
/// `None` if the address has no port.
pub fn listen_address(advertised: &str) -> Option<SocketAddr> {
    let (host, port) = advertised.rsplit_once(':')?;
    let ip = match advertised.parse().map(|address: SocketAddr| address.ip()) {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        // Both families, since a name may have addresses of either.
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    Some(SocketAddr::new(ip, port.parse().ok()?))
}
