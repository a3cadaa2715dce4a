import { request } from 'node:http';
import { json } from 'node:stream/consumers';

const call = (method: string, body: object) => new Promise<any>((resolve, reject) => {
  request({ socketPath: 'keyforge.sock', path: `/${method}`, method: 'POST' }, (response) =>
    json(response).then(response.statusCode === 200 ? resolve : reject, reject),
  ).on('error', reject).end(JSON.stringify(body));
});

await call('CreateKey', { vault_id: 'treasury', scheme: 'ecdsa' });
const { address } = await call('GetAddress', { vault_id: 'treasury', chain: 'ethereum', path: 'm/0/17' });
const digest = '8c1f0e5a4b6d7c3e2f1a09b8c7d6e5f4a3b2c1d0e9f8a7b6c5d4e3f2a1b0c9d8';
const { r, s, recovery_id } = await call('Sign', { vault_id: 'treasury', path: 'm/0/17', digest });
console.log(address, r, s, recovery_id);
