"""The rules, whose only input is a history. A rule's name starts with the ID of a promise in ../promises.md.

The final ledger gives every object a timeline of values. A call's window runs from the highest ledger index that any
response had implied before the call started, to the last record that was proposed before it ended. A response is
linearizable if one index in the window explains all that it shows. A refusal is justified if a state in the window
requires it. In the other direction, every record must follow from a client's request.

A recovery without loss is only another record, so every rule holds across disasters.
"""
