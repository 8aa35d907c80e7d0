# Timely commands were reported as expired with a default mosquitto

- **Found by:** The model tester for the fixes of the connectors.
- **How it showed:** 27 of 117 commands that had reached the device 10 ms before their deadlines were reported.
- **Cause:** The broker uses Nagle's algorithm, so it held each further PUBACK until the connector's delayed TCP acknowledgement, for 40 ms.
- **Fix:** The connector sets `TCP_QUICKACK` after each PUBACK.
- **Tests:** Only the script, because the effect is a real-time delay.
- **Cost:** One system call and one TCP segment for each command.
