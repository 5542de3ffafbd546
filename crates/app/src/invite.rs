//! Finds an invite in what was pasted or photographed.

use postern_wire::pb;

/// The invite itself, or a link that ends in `#` and the invite.
pub fn parse(text: &str) -> Option<pb::Invite> {
    let invite = pb::Invite::from_text(text.rsplit('#').next()?).ok()?;
    (!invite.addresses.is_empty()).then_some(invite)
}

pub fn scan(rgba: &[u8], width: usize) -> Option<pb::Invite> {
    let (pixels, _) = rgba.as_chunks::<4>();
    let height = pixels.len().checked_div(width).filter(|height| *height > 0)?;
    let green = |x: usize, y: usize| pixels[y * width + x][1];
    let mut picture = rqrr::PreparedImage::prepare_from_greyscale(width, height, green);
    picture.detect_grids().iter().find_map(|code| parse(&code.decode().ok()?.1))
}
