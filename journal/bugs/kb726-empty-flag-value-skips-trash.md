# KB726: `expire --no-trash=` removes for good

An independent test, run by a model, passed `--no-trash=$UNSET` to `capfs expire`. The command exited with 0, and the file was not in the trash.
CLI11 parses `--NAME=` as `--NAME`, so the check of a flag's value saw `true`. An option with a value takes the next argument in the same way.

The program now refuses each argument of the form `--NAME=` before `--`, with exit status 2. A check inside the parser was not possible, because the empty value is gone by then.
The cost: a value that has this form must be attached to its option, as in `--as=--name=`.

`tests/reproductions/empty_flag_value_skips_trash.py` shows the bug.
