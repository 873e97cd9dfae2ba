//! Redirects connections to the harness's proxy.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::{env, fs, io};

use crate::protocol::{ROUTES_VARIABLE, SOURCE_VARIABLE};

const AF_INET: u16 = 2;

unsafe extern "C" {
    fn bind(descriptor: i32, address: *const SocketAddress, length: u32) -> i32;
}

/// `struct sockaddr_in`.
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct SocketAddress {
    family: u16,
    port: [u8; 2],
    ip: [u8; 4],
    padding: [u8; 8],
}

impl SocketAddress {
    pub(crate) const SIZE: u32 = size_of::<Self>() as u32;

    fn new(ip: Ipv4Addr, port: u16) -> Self {
        Self {
            family: AF_INET,
            port: port.to_be_bytes(),
            ip: ip.octets(),
            padding: [0; 8],
        }
    }
}

/// If `destination` has a route, binds the socket to this process's source address and returns the
/// proxy's address.
pub(crate) fn redirect_socket(
    descriptor: i32,
    destination: SocketAddress,
) -> Option<SocketAddress> {
    let source = env::var(SOURCE_VARIABLE)
        .ok()
        .filter(|_| destination.family == AF_INET)?;
    let destination =
        SocketAddrV4::new(destination.ip.into(), u16::from_be_bytes(destination.port));
    let prefixes = [
        format!("* {destination} "),
        format!("{source} {destination} "),
    ];
    let routes =
        fs::read_to_string(env::var_os(ROUTES_VARIABLE)?).expect("cannot read the routes file");
    let proxy = routes
        .lines()
        .find_map(|line| prefixes.iter().find_map(|prefix| line.strip_prefix(prefix)))?;
    let proxy: SocketAddrV4 = proxy.parse().expect("invalid proxy address");
    let local_address = SocketAddress::new(source.parse().expect("invalid source address"), 0);
    // SAFETY: the address has the stated length.
    let result = unsafe { bind(descriptor, &local_address, SocketAddress::SIZE) };
    assert_eq!(
        result,
        0,
        "cannot bind to {source}: {}",
        io::Error::last_os_error()
    );
    Some(SocketAddress::new(*proxy.ip(), proxy.port()))
}
