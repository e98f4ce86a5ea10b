//! Sends each argument as an input to a match, and prints the updates until all inputs are applied.
//!
//! ```sh
//! UNDERSTUDY_TOKEN=$(understudy match token duel) cargo run --example chat -- hello world
//! ```

use std::error::Error;
use std::time::Duration;

use understudy_client::{Client, CloseReason, ConnectOptions, DisconnectReason, Event};

const FRAME_DURATION: Duration = Duration::from_millis(16);

fn main() -> Result<(), Box<dyn Error>> {
    let token = std::env::var("UNDERSTUDY_TOKEN").map_err(|_| "set UNDERSTUDY_TOKEN")?.parse()?;
    let mut client = Client::connect(token, &ConnectOptions::default())?;
    let mut input_count = 0;
    for argument in std::env::args().skip(1) {
        input_count = client.send_input(argument.as_bytes())?;
    }
    loop {
        client.poll_socket()?;
        while let Some(event) = client.poll_event() {
            match event {
                Event::Connected => println!("connected"),
                Event::Update(payload) => println!("update: {}", payload.escape_ascii()),
                Event::UpdateEnd => println!("end of the stream"),
                Event::Disconnected(DisconnectReason::Closed(CloseReason::Left)) => return Ok(()),
                Event::Disconnected(reason) => return Err(reason.to_string().into()),
            }
        }
        let connection = client.get_connection();
        if connection.is_connected() && connection.get_acknowledged_input_count() == input_count {
            client.close();
        }
        std::thread::sleep(FRAME_DURATION);
    }
}
