import http.client, json, socket

def call(method, **fields):
    connection = http.client.HTTPConnection("localhost")
    connection.sock = socket.socket(socket.AF_UNIX)
    connection.sock.connect("keyforge.sock")
    connection.request("POST", "/" + method, json.dumps(fields), {"Connection": "close"})
    with connection.getresponse() as response:
        if response.status != 200:
            raise RuntimeError(json.load(response))
        return json.load(response)

call("CreateKey", vault_id="client-1001", curve="ed25519")
address = call("GetAddress", vault_id="client-1001", chain="solana")["address"]
signature = call("Sign", vault_id="client-1001", message="c0ffee")["signature"]
print(address, signature)
