#!/bin/bash
# Runs the COMMAND of run-in-guest.sh, with its output on the second serial port.
export PATH=/usr/local/bin:/usr/sbin:/usr/bin CAPFS=/usr/local/bin/capfs HOME=/root
cd /tests || exit
exec </dev/null >/dev/ttyS1 2>&1
stty -F /dev/ttyS1 -onlcr
bash /input/command
echo $? >/input/exit_status
# Waits until the output has been sent.
stty -F /dev/ttyS1 drain -onlcr
